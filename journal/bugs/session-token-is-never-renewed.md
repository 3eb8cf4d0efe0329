# A temporary token for the store was never renewed

**Found by** a reviewer (a model), reading the limits that the manual admitted.

**How it showed.** By reading: once a session token in the environment expires, every call to the store fails until the node is restarted.

**Cause.** A process's environment cannot be changed from outside, and AWS's credentials file was not read.

**Fix.** If `AWS_SHARED_CREDENTIALS_FILE` is set, its profile is read again for each request. A token that is only in the environment still cannot be renewed, and `AWS_CA_BUNDLE` is still not read.

**Test.** `a_session_token_that_is_renewed_in_the_credentials_file_is_taken_up`.
