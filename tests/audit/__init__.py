"""Holds Stratum to its promises from outside, knowing only its documents and its commands.

`run` trains under seeded faults and writes a record. `check` reads a record, and nothing else.
`docs/promises.md` lists the promises and the results.
"""
