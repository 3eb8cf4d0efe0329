//! Credentials that can be renewed while a node runs, which those in its environment cannot.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use ini_core::{Item, Parser};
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
    let (mut values, mut section) = (BTreeMap::new(), None);
    for item in Parser::new(text).comment_char(b'#').auto_trim(true) {
        match item {
            Item::Section(name) => section = Some(name),
            Item::Property(key, Some(value)) if section == Some(profile) && !value.is_empty() => {
                values.insert(key.to_ascii_lowercase(), value.to_owned());
            }
            _ => {}
        }
    }
    Some(Arc::new(AwsCredential {
        key_id: values.remove("aws_access_key_id")?,
        secret_key: values.remove("aws_secret_access_key")?,
        token: values.remove("aws_session_token"),
    }))
}
