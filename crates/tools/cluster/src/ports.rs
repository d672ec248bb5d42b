//! Loopback ports that stay ours while the process that listens on them is down.

use std::{
    io,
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
        let candidates = CANDIDATES.cycle().skip(start).take(CANDIDATES.len());
        Self::first_free(candidates).context("found no free port, or too many files are open")
    }

    fn first_free(candidates: impl Iterator<Item = u16>) -> Option<Self> {
        let is_set_aside = |number| UnixDatagram::unbound()?.connect_addr(&set_aside_name(number)?);
        candidates.filter(|&number| is_set_aside(number).is_err()).find_map(|number| Self::claim(number).ok())
    }

    /// Until this process ends, the port can be claimed only by its number. A test that stops `kvkeep up` needs that,
    /// since the claim ends with `up`, and the next start must have the same port.
    pub fn set_aside(number: u16) {
        // It may be set aside already.
        std::mem::forget(set_aside_name(number).and_then(|name| UnixDatagram::bind_addr(&name)));
    }

    pub fn number(&self) -> u16 {
        self.number
    }

    pub fn address(&self) -> Address {
        let ip = self.machine.as_ref().map_or(Ipv4Addr::LOCALHOST, |machine| machine.ip);
        format!("{ip}:{}", self.number).as_str().into()
    }
}

fn set_aside_name(number: u16) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("kvkeep-port-aside-{number}"))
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
    fn a_port_that_is_set_aside_can_be_claimed_but_is_never_chosen() {
        let port = Port::free().unwrap();
        let number = port.number();
        Port::set_aside(number);
        drop(port);
        // A child that is being started may keep a copy of a claim open for a moment.
        crate::eventually("the claim to end", || {
            assert!(Port::first_free([number].into_iter()).is_none());
            Ok(Port::claim(number).is_ok())
        })
        .unwrap();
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
