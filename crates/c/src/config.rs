//! `kvkeep_config`.

use std::{fmt::Display, num::NonZeroU64, str::FromStr};

use kvkeep::{Disk, Error, LocalCache};

use crate::{pointers::Text, request::seconds};

#[repr(C)]
pub struct Config {
    pub masters: Text,
    pub tenant: Text,
    pub credentials: Text,
    pub rack: Text,
    pub timeout: f64,
    pub recompute_rate: f64,
    pub local_cache: Text,
    pub local_cache_size: u64,
    pub disk: Text,
    pub disk_size: u64,
    pub disk_group: usize,
    pub listen: Text,
    pub advertise: Text,
    pub no_peers: bool,
    pub encrypt: bool,
    pub renew_ttl: bool,
}

impl Config {
    pub(crate) fn read(&self) -> Result<kvkeep::Config, Error> {
        let masters = parse(self.masters.required("masters")?)?;
        let defaults = kvkeep::Config::from_list(masters, self.tenant.required("tenant")?);
        let listen = self.listen.get("listen")?.map(parse).transpose()?;
        let advertise = self.advertise.get("advertise")?.map(parse).transpose()?;
        let local_cache = self.local_cache.path().map(|folder| LocalCache {
            folder,
            size: self.local_cache_size,
            serve_peers: !self.no_peers,
            listen: listen.clone(),
            advertise: advertise.clone(),
        });
        let size = (self.disk_size > 0).then_some(self.disk_size);
        Ok(kvkeep::Config {
            timeout: seconds("timeout", self.timeout)?.unwrap_or(defaults.timeout),
            recompute_rate: NonZeroU64::new(kvkeep::recompute_rate(self.recompute_rate)?),
            credentials: self.credentials.path(),
            rack: self.rack.get("rack")?.map(str::to_owned),
            encrypt: self.encrypt,
            renew_ttl: self.renew_ttl,
            disk: self.disk.path().map(|path| Disk { path, size, group: self.disk_group, listen, advertise }),
            local_cache,
            ..defaults
        })
    }
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, Error> {
    text.parse().map_err(|error: T::Err| Error::Config(error.to_string()))
}
