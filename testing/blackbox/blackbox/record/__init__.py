"""Clients that load a cluster and write down all that happens to them. They judge nothing."""
