# A count in an object that a library returns was not seen

**Found by** reading; it was a known issue.

**How it showed.** A module that counted its calls in `logging.getLogger("counting").calls` trained as in its first calls.

**Cause.** State is found by following attributes and names, and only a call leads to that object.

**Fix.** The first traced call notes the objects that libraries' functions return to the user's code. Those of their attributes that the code names are compared between calls, like all other state.

**Left.** Python does not tell what a native function returns, so that is native code's state.

**Cost.** A module that keeps a harmless count there must list it in `ignore_state`.

**Test.** `test_a_count_in_an_object_that_a_library_returns_is_refused`, which was expected to fail.
