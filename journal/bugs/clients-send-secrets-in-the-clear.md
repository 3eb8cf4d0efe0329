# Clients sent tokens and bodies in the clear to a gateway that was given as secured

## How it showed

The Rust client followed a 307 to any address, with the body. Given an authority, both clients still took an `http://` URL, and sent the token to it.

## Cause

The HTTP library follows redirections by default, and nothing compared the URLs with the credentials.

## Fix

Neither client follows a redirection. With an authority, both refuse any URL that is not `https://` before they connect.

## Test

In `operations`, `secrets::the_client_follows_no_redirection` and `a_client_that_has_an_authority_takes_no_plain_url` failed before the fix, as did Python's
`test_a_guarded_cluster_wants_its_authority_and_a_token`. A test that a plain client cannot talk to an HTTPS gateway now gives that client no authority, so that it still connects.

## Cost

With `TIDEWATER_CA` set, a command needs an `https://` URL even for a local cluster.
