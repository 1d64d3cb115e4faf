# Two imports to one prefix ruined each other

**Found by** a model, testing import.

**How it showed.** Both exited with 0, and the prefix held neither dataset. Two leaders of one shared import both failed, and lost all work.

**Cause.** The prefix was checked once, before a long copy. Leaders overwrote each other's ids of uploads, while the tags of all parts went to one step.

**Fix.** Before any file appears, an import reserves the prefix for its dataset's digest with a conditional write, and it looks again before each file. A bucket cannot tell whether an import lives, so the reservation names content and not a process: the same dataset may always be completed. Each set of uploads has steps of its own.

**Cost.** The bucket must support conditional writes, and each file takes one more request. A reservation that is abandoned keeps other datasets out until it is deleted.

**Test.** `tests/test_import_buckets.py::test_of_two_imports_to_one_prefix_one_is_refused` and `test_one_of_two_leaders_makes_the_dataset`
