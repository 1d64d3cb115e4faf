"""Datasets and runs that release 0.1.0 stored, which every later build must open whole."""
