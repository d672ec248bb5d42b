//! `kvkeep bench tcp`: what plain TCP allows. `bench io` runs the same probe over its own links.

use std::{
    io::{Read, Write, stdout},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::value_parser;
use kvkeep_cluster::{Network, in_parallel};
use kvkeep_protocol::limits::CHUNK_BYTES;
use kvkeep_units::parse_duration;
use socket2::SockRef;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Send filler bytes to whoever connects here, until killed. It asks for no credentials
    #[arg(long, value_name = "IP:PORT", conflicts_with = "senders")]
    serve: Option<SocketAddr>,
    /// Receive from these
    #[arg(value_name = "HOST:PORT", required_unless_present = "serve")]
    senders: Vec<String>,
    /// Connections to each sender
    #[arg(long, value_parser = value_parser!(u16).range(1..=256), default_value_t = 4)]
    streams: u16,
    #[arg(long, value_parser = parse_duration, default_value = "10s")]
    duration: Duration,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(address) = args.serve {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        return Ok(listener.incoming().try_for_each(|stream| stream.map(send))?);
    }
    let senders = args.senders.iter().cycle().take(args.senders.len() * usize::from(args.streams));
    let dial = |sender| TcpStream::connect(sender).with_context(|| format!("cannot reach {sender}"));
    let rate = receive(senders.map(dial).collect::<Result<_>>()?, args.duration)?;
    let line =
        if args.json { serde_json::json!({"gb_per_second": rate}).to_string() } else { format!("{rate:.2} GB/s") };
    Ok(writeln!(stdout(), "{line}")?)
}

/// The GB/s from a network's nodes to its workers, or else over loopback.
pub fn probe(network: Option<&Network>, streams: usize, length: Duration) -> Result<f64> {
    let connect = |stream: usize| {
        let node = network.map(|network| &network.nodes[stream % network.nodes.len()]);
        let _on_node = node.map(|node| node.visit()).transpose()?;
        let listener = TcpListener::bind((node.map_or([127, 0, 0, 1].into(), |node| node.ip), 0))?;
        // No link here has any delay, so the limit is with a congestion control that does not pace.
        SockRef::from(&listener).set_tcp_congestion(b"reno")?;
        let _on_worker = network.map(|network| network.worker(stream).visit()).transpose()?;
        let receiver = TcpStream::connect(listener.local_addr()?)?;
        send(listener.accept()?.0);
        Ok(receiver)
    };
    receive((0..streams).map(connect).collect::<Result<_>>()?, length)
}

/// From the receiver's first byte, until it hangs up.
fn send(mut stream: TcpStream) {
    thread::spawn(move || {
        let chunk = vec![1; CHUNK_BYTES];
        let mut result = stream.read_exact(&mut [0]);
        while result.is_ok() {
            result = stream.write_all(&chunk);
        }
    });
}

/// In GB/s.
fn receive(streams: Vec<TcpStream>, length: Duration) -> Result<f64> {
    let began = Instant::now();
    let counts = in_parallel(streams, |mut stream| {
        let (mut chunk, mut count) = (vec![0; CHUNK_BYTES], 0);
        stream.write_all(&[0])?;
        while began.elapsed() < length {
            stream.read_exact(&mut chunk).context("a sender stopped")?;
            count += CHUNK_BYTES;
        }
        Ok(count)
    })?;
    Ok(counts.iter().sum::<usize>() as f64 / 1e9 / began.elapsed().as_secs_f64())
}
