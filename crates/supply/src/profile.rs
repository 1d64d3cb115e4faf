//! How to reach a bucket: the `AWS_*` variables, and for what they leave open, the user's profile in `~/.aws`.

use std::collections::HashMap;
use std::env;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};
use stratum_base::{BadInput, bad_input, lock};

const PLACE: [(&str, Key); 2] = [("region", Key::Region), ("endpoint_url", Key::Endpoint)];
/// These belong together, so they all come from the variables or all from the profile.
const KEYS: [(&str, Key); 3] = [
    ("aws_access_key_id", Key::AccessKeyId),
    ("aws_secret_access_key", Key::SecretAccessKey),
    ("aws_session_token", Key::Token),
];
/// Keys that are renewed in the profile are used after this long at most.
const READ_KEYS_EVERY: Duration = Duration::from_secs(1);

pub(crate) fn settings() -> Result<AmazonS3Builder> {
    let builder = read_settings()?;
    Ok(match keys_of(&builder).filter(|_| keys_of(&AmazonS3Builder::from_env()).is_none()) {
        Some(keys) => builder.with_credentials(Arc::new(ProfileKeys((Instant::now(), keys).into()))),
        None => builder,
    })
}

fn read_settings() -> Result<AmazonS3Builder> {
    let (mut builder, chosen) =
        (AmazonS3Builder::from_env(), env::var("AWS_PROFILE").ok().filter(|it| !it.is_empty()));
    let name = chosen.as_deref().unwrap_or("default");
    let in_config = if name == "default" { name.into() } else { format!("profile {name}") };
    let mut profile = section("AWS_CONFIG_FILE", "config", &in_config)?;
    profile.extend(section("AWS_SHARED_CREDENTIALS_FILE", "credentials", name)?);
    let has_keys = builder.get_config_value(&Key::AccessKeyId).is_some();
    if chosen.is_some() && !has_keys && !profile.contains_key(KEYS[0].0) {
        bad_input!(
            "~/.aws has no keys for AWS_PROFILE={name}; if that profile signs in or assumes a role, first run \
             `eval \"$(aws configure export-credentials --format env)\"`"
        );
    }
    for &(setting, key) in PLACE.iter().chain(KEYS.iter().filter(|_| !has_keys)) {
        if let (None, Some(Some(value))) = (builder.get_config_value(&key), profile.get(setting)) {
            builder = builder.with_config(key, value);
        }
    }
    check(&builder).map(|()| builder)
}

/// Refuses what no request can be made of, since the client would panic at it. No value is shown, as any may be secret.
fn check(settings: &AmazonS3Builder) -> Result<()> {
    let is_wrong =
        |key, is_right: fn(&str) -> bool| settings.get_config_value(&key).is_some_and(|it| !is_right(&it));
    for (variable, key) in [("AWS_ENDPOINT_URL", Key::Endpoint), ("AWS_ENDPOINT_URL_S3", Key::S3Endpoint)] {
        if is_wrong(key, is_endpoint) {
            bad_input!(
                "{variable}, or endpoint_url in ~/.aws, is no server's address; write it as http://host:port or https://host"
            );
        }
    }
    if is_wrong(Key::Region, is_plain_name) {
        bad_input!("AWS_REGION, or region in ~/.aws, is no region's name; write it as in us-east-1");
    }
    for (setting, key) in KEYS {
        if is_wrong(key, |it| !it.contains(char::is_control))
            || key != Key::SecretAccessKey && is_wrong(key, str::is_ascii)
        {
            bad_input!(
                "{}, or {setting} in ~/.aws, has a line end or another character that no key has; remove that",
                setting.to_uppercase()
            );
        }
    }
    Ok(())
}

fn is_endpoint(text: &str) -> bool {
    let is_bare =
        |it: url::Url| it.query().is_none() && it.fragment().is_none() && !it.authority().contains('@');
    text.parse::<http::Uri>().is_ok_and(|it| matches!(it.scheme_str(), Some("http" | "https")))
        && text.parse().is_ok_and(is_bare)
}

/// Whether it can stand in an address as it is.
pub(crate) fn is_plain_name(text: &str) -> bool {
    text.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it))
}

fn keys_of(settings: &AmazonS3Builder) -> Option<Arc<AwsCredential>> {
    let [key_id, secret_key, token] = KEYS.map(|(_, key)| settings.get_config_value(&key));
    Some(Arc::new(AwsCredential { key_id: key_id?, secret_key: secret_key?, token }))
}

/// The profile's keys, and when they were read.
#[derive(Debug)]
struct ProfileKeys(Mutex<(Instant, Arc<AwsCredential>)>);

#[async_trait::async_trait]
impl CredentialProvider for ProfileKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, keys) = &mut *lock(&self.0);
        if read_at.elapsed() >= READ_KEYS_EVERY {
            *read_at = Instant::now();
            // A file that is being written has none for a moment.
            if let Some(renewed) = read_settings().ok().as_ref().and_then(keys_of) {
                *keys = renewed;
            }
        }
        Ok(keys.clone())
    }
}

fn section(variable: &str, file: &str, name: &str) -> Result<HashMap<String, Option<String>>> {
    let path =
        env::var_os(variable).map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".aws").join(file)));
    let Some(path) = path.filter(|it| it.is_file()) else { return Ok(HashMap::new()) };
    let unreadable =
        |error| BadInput(format!("cannot read {}: {error}; mend it, or move it away", path.display()));
    Ok(Ini::new_cs().load(&path).map_err(unreadable)?.remove(name).unwrap_or_default())
}
