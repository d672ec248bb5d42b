//! A cluster file that is kept in a Kubernetes ConfigMap, for the chart's Job. The image has no `kubectl`.

use std::{
    env, fs,
    io::{self, Read, Write},
    net::TcpStream,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use serde_json::{Value, json};

const ACCOUNT: &str = "/var/run/secrets/kubernetes.io/serviceaccount";
const KEY: &str = "cluster";
const TIMEOUT: Duration = Duration::from_secs(30);

/// The file's text, and the version of the ConfigMap that holds it.
pub fn read(name: &str) -> anyhow::Result<(String, Value)> {
    let found = call("GET", name, "").with_context(|| format!("cannot read the ConfigMap {name}"))?;
    Ok((found["data"][KEY].as_str().unwrap_or_default().to_owned(), found["metadata"]["resourceVersion"].clone()))
}

/// Fails if the ConfigMap is no longer at `version`.
pub fn write(name: &str, text: &str, version: Value) -> anyhow::Result<()> {
    let patch = json!({"metadata": {"resourceVersion": version}, "data": {KEY: text}});
    call("PATCH", name, &patch.to_string()).map(drop).with_context(|| format!("cannot write the ConfigMap {name}"))
}

/// Asks the API server as the pod's service account. In HTTP/1.0 the answer's body simply ends with the connection.
fn call(method: &str, name: &str, body: &str) -> anyhow::Result<Value> {
    let variable = |name| env::var(name).with_context(|| format!("{name} is not set, so this is no pod"));
    let (host, port) = (variable("KUBERNETES_SERVICE_HOST")?, variable("KUBERNETES_SERVICE_PORT")?.parse::<u16>()?);
    let file = |name| fs::read_to_string(format!("{ACCOUNT}/{name}")).with_context(|| format!("in {ACCOUNT}/{name}"));
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(file("ca.crt")?.as_bytes()).flatten());
    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let socket = TcpStream::connect((host.as_str(), port))?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let mut stream = StreamOwned::new(ClientConnection::new(Arc::new(config), ServerName::try_from(host)?)?, socket);
    let request = format!(
        "{method} /api/v1/namespaces/{}/configmaps/{name} HTTP/1.0\r\nHost: kubernetes.default.svc\r\n\
         Authorization: Bearer {}\r\nContent-Type: application/merge-patch+json\r\nContent-Length: {}\r\n\r\n{body}",
        file("namespace")?.trim(),
        file("token")?.trim(),
        body.len()
    );
    stream.write_all(request.as_bytes())?;
    let mut answer = Vec::new();
    match stream.read_to_end(&mut answer) {
        // A proxy may close without TLS's farewell. An answer that was cut short is no JSON.
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error.into()),
        _ => {}
    }
    let answer = String::from_utf8_lossy(&answer);
    let (head, body) = answer.split_once("\r\n\r\n").context("the API server did not answer")?;
    ensure!(head.split(' ').nth(1) == Some("200"), "the API server said: {}", body.trim());
    Ok(serde_json::from_str(body)?)
}

/// The name goes into a request's path.
pub fn parse_name(text: &str) -> Result<String, &'static str> {
    let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || "-.".contains(c);
    let is_valid = text.starts_with(|c: char| c.is_ascii_alphanumeric()) && text.chars().all(is_plain);
    if is_valid { Ok(text.to_owned()) } else { Err("expected small letters, digits, '-' and '.'") }
}
