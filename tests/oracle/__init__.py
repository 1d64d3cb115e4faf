"""Holds Stratum to PyTorch Geometric in float64, which shares no code with it."""
