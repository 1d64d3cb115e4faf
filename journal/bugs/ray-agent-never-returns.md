# Under Ray, an agent that had notice never came back

**Found by** the testing of launchers.

**How it showed.** After SIGTERM on a host that stayed, or a drain with an hour to go, a run of two machines stalled for good.

**Cause.** The actor took exit code 0 for the command's dismissal, and a notice ends with 0 too. Ray moves a bundle only once its host has ended.

**Fix.** The actor starts every agent again that has not said that it is dismissed. On a drained host whose end is far off, the machine hands over, serves again, and gets a last notice of 5 minutes or four times what the first took.

**Test.** `tests/schedulers/test_ray_notices.py`.

**Not chosen.** A single late notice would have to guess how long the hand-over takes. Moving the machine needs a placement group for each, which gives up `STRICT_SPREAD`.

**Cost.** With no spare, the run stalls or shrinks between the last hand-over and the host's end.
