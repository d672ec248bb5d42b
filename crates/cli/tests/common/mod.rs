//! Running `kvkeep` as a user would, for both suites of process tests.

mod starvation;

use std::{
    env,
    ffi::OsStr,
    io::{Read, Write},
    net::TcpStream,
    process::{Command, Output, Stdio},
};

use kvkeep_cluster::spawn_tied;
use kvkeep_protocol::Address;
pub use starvation::Starvation;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_kvkeep");

pub fn command(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    for (name, _) in env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"KVKEEP_")) {
        command.env_remove(name);
    }
    command
}

pub fn kvkeep(arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> Ran {
    Ran::to_the_end(command(arguments))
}

/// The status code and the whole response.
pub fn http(address: &Address, request: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(address.as_str()).unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response)
}

pub fn get(address: &Address, path: &str) -> (u16, String) {
    http(address, &format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n"))
}

/// A server's counter or gauge without labels. Zero until it is first set.
pub fn metric(address: &Address, name: &str) -> u64 {
    let (_, page) = get(address, "/metrics");
    page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).unwrap_or_default()
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub out: String,
    pub error: String,
}

impl From<Output> for Ran {
    fn from(Output { status, stdout, stderr }: Output) -> Self {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        Self { code: status.code(), out: text(&stdout), error: text(&stderr) }
    }
}

impl Ran {
    pub fn to_the_end(command: Command) -> Self {
        spawn_tied(command).unwrap().wait_with_output().unwrap().into()
    }

    #[track_caller]
    pub fn succeeds(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.out
    }

    #[track_caller]
    pub fn json(self) -> serde_json::Value {
        serde_json::from_str(&self.succeeds()).unwrap()
    }

    #[track_caller]
    pub fn fails(self, code: i32, saying: &str) -> String {
        assert!(self.code == Some(code) && self.error.contains(saying), "expected {code} and {saying:?}: {self:?}");
        self.out
    }
}
