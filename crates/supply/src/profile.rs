//! How to reach a bucket: the `AWS_*` variables, and for what they leave open, the user's profile in `~/.aws`.

use std::collections::HashMap;
use std::env;
use std::path::PathBuf;

use anyhow::Result;
use configparser::ini::Ini;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{ClientOptions, HeaderMap, HeaderValue};
use stratum_base::{BadInput, bad_input};

const PLACE: [(&str, Key); 2] = [("region", Key::Region), ("endpoint_url", Key::Endpoint)];
/// These belong together, so they all come from the variables or all from the profile.
const KEYS: [(&str, Key); 3] = [
    ("aws_access_key_id", Key::AccessKeyId),
    ("aws_secret_access_key", Key::SecretAccessKey),
    ("aws_session_token", Key::Token),
];

pub(crate) fn settings() -> Result<AmazonS3Builder> {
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
    Ok(builder)
}

/// The same `settings` for a client that declares all it sends as binary, which no other option does for an object's parts.
pub(crate) fn sending_binary(settings: AmazonS3Builder) -> AmazonS3Builder {
    let mut headers = HeaderMap::new();
    headers.insert("content-type", HeaderValue::from_static("application/octet-stream"));
    let mut options = ClientOptions::new().with_default_headers(headers);
    for name in env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        if let Ok(key @ Key::Client(option)) = name.to_lowercase().parse()
            && let Some(value) = settings.get_config_value(&key)
        {
            options = options.with_config(option, value);
        }
    }
    settings.with_client_options(options.with_allow_http(true))
}

fn section(variable: &str, file: &str, name: &str) -> Result<HashMap<String, Option<String>>> {
    let path =
        env::var_os(variable).map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".aws").join(file)));
    let Some(path) = path.filter(|it| it.is_file()) else { return Ok(HashMap::new()) };
    let unreadable =
        |error| BadInput(format!("cannot read {}: {error}; mend it, or move it away", path.display()));
    Ok(Ini::new_cs().load(&path).map_err(unreadable)?.remove(name).unwrap_or_default())
}
