# A14: Diverted orders erased every copy of an epoch

**How it showed.** Someone on the path led the calls for holders of surplus copies to the keepers
(`security/diverted_orders_erase_an_epoch.py`).

**Cause.** All agents show one certificate, and no message said whom it was for.

**Fix.** A directive names its machine and that machine's agent, and no other obeys it. Queries for checkpoints, heartbeats and
predictions name their machine too, and another refuses them, so one store cannot be counted as two.

**Test.** `protocol/tests/addressees.rs`. It uses the new field, so it cannot be run on the unfixed build. The script could not set its
control up in one of two runs, under load, and was right in the other.

**Cost.** A few bytes a message.

**Tried again.** `test_no_agent_answers_for_another_machine_whose_calls_reach_it` in `test_lost_epochs.py` leads the queries for one machine to
another, which refuses them. With the refusal taken out, `verify` counts one store twice and the test fails (seen).
