//! A run's secrets: a certificate authority for TLS and etcd, and a random token that names the set.
//!
//! All holders are trusted alike, so the authority's key travels with the rest. That lets a machine that
//! joins late certify its own address, which etcd's members check on one another.

use std::fs::{self, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use ring::hmac;
use ring::rand::{SystemRandom, generate};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use stratum_base::BadInput;
use stratum_base::private::Access;

use crate::tls::TlsConfigs;

/// The name in every certificate of a run. TLS clients ask for it, whatever address they dial.
pub const SERVER_NAME: &str = "stratum";

const TOKEN_FILE: &str = "token";
const TOKEN_BYTES: usize = 32;
const AUTHORITY_KEY_FILE: &str = "ca-key.pem";

/// The files that make a TLS identity, as etcd's flags and its clients want them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PemFiles {
    /// The authority to trust.
    pub ca: PathBuf,
    /// A certificate for both serving and connecting.
    pub cert: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl PemFiles {
    fn within(dir: &Path) -> Self {
        Self { ca: dir.join("ca.pem"), cert: dir.join("cert.pem"), key: dir.join("key.pem") }
    }
}

/// A run's secrets, kept in a folder that only their owner can read. Cheap to clone.
#[derive(Clone)]
pub struct Credentials(Arc<Secrets>);

struct Secrets {
    dir: PathBuf,
    token: hmac::Key,
    tls: TlsConfigs,
}

impl Credentials {
    /// Makes new credentials in `dir`, unless it holds some already, and loads them.
    pub fn create(dir: &Path) -> Result<Self> {
        create_once(dir, |draft| {
            let key = new_key()?;
            let token =
                generate::<[u8; TOKEN_BYTES]>(&SystemRandom::new()).ok().context("no random bytes")?;
            write_secret(&draft.join(TOKEN_FILE), &hex::encode(token.expose()))?;
            write_secret(&draft.join(AUTHORITY_KEY_FILE), &key.serialize_pem())?;
            let ca = authority().self_signed(&key)?.pem();
            write_identity(&PemFiles::within(draft), &ca, key, &[])
        })
    }

    /// Loads the credentials in `dir`.
    pub fn load(dir: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let files = PemFiles::within(dir);
            for path in
                [&dir.join(TOKEN_FILE), &dir.join(AUTHORITY_KEY_FILE), &files.ca, &files.cert, &files.key]
            {
                stratum_base::input::check_plain(path).with_context(|| path.display().to_string())?;
            }
            let token = hex::decode(fs::read_to_string(dir.join(TOKEN_FILE))?.trim())?;
            ensure!(token.len() == TOKEN_BYTES, "the token is cut short");
            let token = hmac::Key::new(hmac::HMAC_SHA256, &token);
            // Only a machine that runs etcd needs it, but any may come to, days into the run.
            let authority_key = read_authority_key(dir)?;
            let (ca, public) = (CertificateDer::from_pem_file(&files.ca)?, authority_key.public_key_raw());
            ensure!(
                ca.windows(public.len()).any(|it| it == public),
                "{AUTHORITY_KEY_FILE} is not the key of ca.pem"
            );
            let tls = TlsConfigs::load(&files)?;
            Ok(Self(Arc::new(Secrets { dir: dir.to_owned(), token, tls })))
        };
        read().map_err(|error| {
            anyhow!(BadInput(format!(
                "no usable credentials in {} ({error:#}); copy the run's credentials folder there",
                dir.display()
            )))
        })
    }

    /// The folder that they were loaded from.
    pub fn dir(&self) -> &Path {
        &self.0.dir
    }

    /// A key for one purpose, from which nothing can be learnt about the others.
    pub fn key_for(&self, purpose: &str) -> [u8; 32] {
        let key = hmac::sign(&self.0.token, format!("key for {purpose}").as_bytes());
        key.as_ref().try_into().expect("it is a SHA-256")
    }

    /// A short name for these credentials, which is safe to show.
    pub fn id(&self) -> String {
        hex::encode(&hmac::sign(&self.0.token, b"id").as_ref()[..6])
    }

    /// An identity that is good for [`SERVER_NAME`] and for loopback addresses.
    pub fn pem_files(&self) -> PemFiles {
        PemFiles::within(self.dir())
    }

    /// Writes into `dir` an identity that is also good for `hosts`, which are names or IP addresses.
    pub fn certify(&self, hosts: &[String], dir: &Path) -> Result<PemFiles> {
        let key = read_authority_key(self.dir())?;
        let files = PemFiles::within(dir);
        fs::create_dir_all(dir)?;
        write_identity(&files, &fs::read_to_string(self.pem_files().ca)?, key, hosts)?;
        Ok(files)
    }

    pub(crate) fn tls(&self) -> &TlsConfigs {
        &self.0.tls
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Credentials").field(&self.dir()).finish()
    }
}

/// Fills a draft folder and renames it into place, so that neither a crash nor a rival leaves half a set.
fn create_once(dir: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<Credentials> {
    let create = || -> Result<()> {
        let dir = std::path::absolute(dir)?;
        let parent = dir.parent().context("it has no parent")?;
        fs::create_dir_all(parent)?;
        let draft = tempfile::Builder::new()
            .permissions(Permissions::from_mode(Access::Owner.folder_mode()))
            .tempdir_in(parent)?;
        fill(draft.path())?;
        fs::File::open(draft.path())?.sync_all()?;
        fs::rename(draft.path(), &dir)?;
        Ok(fs::File::open(parent)?.sync_all()?)
    };
    let exists = || dir.join(TOKEN_FILE).exists();
    if !exists()
        && let Err(error) = create()
        && !exists()
    {
        return Err(error.context(format!("cannot write credentials to {}", dir.display())));
    }
    Credentials::load(dir)
}

/// With the default, P-384, handshakes take so long that a stage's thousands hold up its start.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn read_authority_key(dir: &Path) -> Result<KeyPair> {
    let pem = fs::read_to_string(dir.join(AUTHORITY_KEY_FILE)).context(AUTHORITY_KEY_FILE)?;
    KeyPair::from_pem(&pem).context(AUTHORITY_KEY_FILE)
}

fn authority() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Stratum run");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
    params
}

/// Certificates never expire, so a machine with a wrong clock can still join.
fn write_identity(files: &PemFiles, ca: &str, authority_key: KeyPair, hosts: &[String]) -> Result<()> {
    let names = [SERVER_NAME, "localhost", "127.0.0.1", "::1"].map(String::from);
    let mut params = CertificateParams::new([&names, hosts].concat())?;
    params.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.use_authority_key_identifier_extension = true;
    let key = new_key()?;
    let cert = params.signed_by(&key, &Issuer::new(authority(), authority_key))?;
    write_secret(&files.ca, ca)?;
    write_secret(&files.cert, &cert.pem())?;
    write_secret(&files.key, &key.serialize_pem())
}

fn write_secret(path: &Path, text: &str) -> Result<()> {
    let mut file = OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(Access::Owner.file_mode())
        .open(path)?;
    file.write_all(text.as_bytes())?;
    Ok(file.sync_all()?)
}
