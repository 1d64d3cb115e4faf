# S1: An export's draft, and what a crash left of it, could be read by others

**How it showed.** By reading. `export` and `predict` wrote a hidden draft with the permissions of the finished file, and a crash left it there unseen.
`predict --pairs` replaced a file that its owner had closed with one that was open.

**Fix.** A draft is its owner's alone until it is whole, and `--pairs` and `--partners` write theirs like every other command. The finished file still
gets what the user's `umask` gives, as the user has named it and often means to share it.

**Tests.** `a_draft_is_closed_to_others_until_it_is_whole` in `cluster/src/disk.rs` (not run without the fix), and the end of `test_scoring_pairs_shows_the_weights_to_nobody`,
which fails without it.

**Cost.** One more empty file is made and removed for each.
