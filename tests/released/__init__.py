"""Datasets, runs and backups that releases stored, which every later build must open whole."""
