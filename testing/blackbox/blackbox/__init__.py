"""Judges a Tidewater cluster by what its clients send and get, knowing only its documents."""
