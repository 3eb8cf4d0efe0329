//! Some failures are not mended by a restart. A node tells its supervisor so through its exit code.

/// `EX_CONFIG` of sysexits.h.
pub const EXIT_CODE: u8 = 78;

/// An error that a person has to mend.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct Fatal(anyhow::Error);

/// Marks an error as [`Fatal`].
pub fn fatal(error: impl Into<anyhow::Error>) -> anyhow::Error {
    Fatal(error.into()).into()
}
