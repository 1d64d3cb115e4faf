"""How the tracer has written its operations. A run resumes only with those that it began with."""

import enum


class Edition(enum.IntEnum):
    """Each gives the same results as the next wherever both are finite, but for chance."""

    FIRST = 0
    # Wide rows are kept finite at vertices that no edge reads. Programs that name none have this.
    TAMES_POLES = 1
    # So are edges that were left out. An edge's random number has 24 bits, embeddings are zero for
    # other kinds, shared parameters' further names are listed, and HGT learns all that PyG's does.
    NEWEST = 2
