"""Real Ray, Slurm and etcd on one host, and the tests of running under them."""
