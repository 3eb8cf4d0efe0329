//! Credentials that can be renewed while a node runs, which those in its environment cannot.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

/// A profile of AWS's credentials file, which is read again for each request.
#[derive(Debug)]
pub(super) struct CredentialsFile {
    path: PathBuf,
    profile: String,
    /// They serve while the file is being replaced.
    last: Mutex<Arc<AwsCredential>>,
}

impl CredentialsFile {
    /// `None` unless the environment names a file that has the profile, and gives no key of its own.
    pub(super) fn from_env() -> Option<Self> {
        let has_key = std::env::var_os("AWS_ACCESS_KEY_ID").is_some();
        let path = PathBuf::from(std::env::var_os("AWS_SHARED_CREDENTIALS_FILE").filter(|_| !has_key)?);
        let profile = std::env::var("AWS_PROFILE").unwrap_or_else(|_| "default".into());
        let Some(first) = std::fs::read_to_string(&path).ok().and_then(|text| parse(&text, &profile)) else {
            // Earlier releases ignored the variable, so a node that has a role may well have been given it too.
            tracing::warn!("no keys of the profile {profile} can be read from {}, so a role is used", path.display());
            return None;
        };
        Some(Self { path, profile, last: Mutex::new(first) })
    }
}

#[async_trait]
impl CredentialProvider for CredentialsFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let path = self.path.clone();
        if let Ok(Ok(text)) = tokio::task::spawn_blocking(|| std::fs::read_to_string(path)).await
            && let Some(credential) = parse(&text, &self.profile)
        {
            *self.last.lock() = credential;
        }
        Ok(self.last.lock().clone())
    }
}

fn parse(text: &str, profile: &str) -> Option<Arc<AwsCredential>> {
    let file = Ini::load_from_str_noescape(text).ok()?;
    let value = |key| file.get_from(Some(profile), key).filter(|value| !value.is_empty()).map(String::from);
    Some(Arc::new(AwsCredential {
        key_id: value("aws_access_key_id")?,
        secret_key: value("aws_secret_access_key")?,
        token: value("aws_session_token"),
    }))
}
