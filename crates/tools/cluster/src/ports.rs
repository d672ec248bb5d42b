//! Loopback ports that stay ours while the process that listens on them is down.

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
};

use anyhow::Context;
use kvkeep_protocol::Address;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt::set_socket_reuseaddr};

use crate::Machine;

/// Below the ports that Linux gives to outgoing connections, so that none of those takes one between two starts.
const CANDIDATES: Range<u16> = 10_000..32_768;

/// A claim on a port, which every local cluster on this machine respects. It is an abstract socket's name, so the
/// kernel releases it however its holder ends.
#[derive(Debug)]
pub struct Port {
    number: u16,
    _claim: Option<UnixDatagram>,
    machine: Option<Machine>,
}

impl Port {
    pub fn claim(number: u16) -> anyhow::Result<Self> {
        let in_use = || format!("port {number} is in use");
        let name = SocketAddr::from_abstract_name(format!("kvkeep-port-{number}"))?;
        let claim = UnixDatagram::bind_addr(&name).with_context(in_use)?;
        // The probe never listens: a child that is being started may keep a copy of it open for a moment.
        let probe = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        set_socket_reuseaddr(&probe, true)?;
        bind(&probe, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, number)).with_context(in_use)?;
        Ok(Self { number, _claim: Some(claim), machine: None })
    }

    /// On a machine of its own, where nothing else could take it.
    pub fn on(machine: &Machine) -> Self {
        Self { number: 7100, _claim: None, machine: Some(machine.clone()) }
    }

    /// `None` on loopback.
    pub fn machine(&self) -> Option<&Machine> {
        self.machine.as_ref()
    }

    pub fn free() -> anyhow::Result<Self> {
        let start = rand::random_range(0..CANDIDATES.len());
        let mut candidates = CANDIDATES.cycle().skip(start).take(CANDIDATES.len());
        candidates.find_map(|number| Self::claim(number).ok()).context("found no free port, or too many files are open")
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    pub fn address(&self) -> Address {
        let ip = self.machine.as_ref().map_or(Ipv4Addr::LOCALHOST, |machine| machine.ip);
        format!("{ip}:{}", self.number).as_str().into()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_claimed_port_can_be_listened_on_but_not_claimed() {
        let port = Port::free().unwrap();
        assert!(Port::claim(port.number()).unwrap_err().to_string().contains("in use"));
        TcpListener::bind(port.address().as_str()).unwrap();
    }

    #[test]
    fn a_port_can_be_listened_on_at_once_while_children_are_being_started() {
        std::thread::scope(|scope| {
            let starting =
                scope.spawn(|| (0..300).for_each(|_| _ = std::process::Command::new("true").status().unwrap()));
            while !starting.is_finished() {
                let port = Port::free().unwrap();
                TcpListener::bind(port.address().as_str()).unwrap();
            }
        });
    }
}
