//! `#[derive(Wire)]`. The module `kvkeep_protocol::wire` describes the layout and the attributes.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Attribute, Data, DataEnum, DeriveInput, Error, Fields, Ident, Result, Type};

#[proc_macro_derive(Wire, attributes(wire))]
pub fn derive(input: proc_macro::TokenStream) -> proc_macro::TokenStream {
    implement(&syn::parse_macro_input!(input)).unwrap_or_else(Error::into_compile_error).into()
}

/// The bodies of the trait's three items.
struct Code {
    shape: TokenStream,
    write: TokenStream,
    read: TokenStream,
}

fn implement(input: &DeriveInput) -> Result<TokenStream> {
    let (ident, name) = (&input.ident, input.ident.to_string());
    let Code { shape, write, read } = match &input.data {
        Data::Struct(data) => match &data.fields {
            Fields::Unnamed(fields) if fields.unnamed.len() == 1 => newtype(&name, &fields.unnamed[0].ty),
            fields => record(&name, fields)?,
        },
        Data::Enum(data) => choice(&name, data, mark(&input.attrs, &["named", "ignore_unknown"])?)?,
        Data::Union(_) => return Err(Error::new_spanned(ident, "a union can't go on the wire")),
    };
    Ok(quote! {
        const _: () = {
            use ::kvkeep_protocol::wire::{self, Shape, Wire};
            #[automatically_derived]
            impl Wire for #ident {
                const SHAPE: Shape = #shape;
                #[inline]
                fn write_to(&self, out: &mut wire::Writer) { #write }
                #[inline]
                fn read_from(input: &mut wire::Reader) -> wire::Result<Self> { #read }
            }
        };
    })
}

/// The one word in `#[wire(..)]`, if there is such an attribute.
fn mark(attributes: &[Attribute], allowed: &[&'static str]) -> Result<Option<&'static str>> {
    let mut found = None;
    for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("wire")) {
        let word: Ident = attribute.parse_args()?;
        match allowed.iter().find(|allowed| word == allowed) {
            Some(word) if found.is_none() => found = Some(*word),
            _ => return Err(Error::new_spanned(attribute, format!("expected at most one of {allowed:?}"))),
        }
    }
    Ok(found)
}

fn newtype(name: &str, inner: &Type) -> Code {
    Code {
        shape: quote!(Shape::Newtype(#name, &<#inner as Wire>::SHAPE)),
        write: quote!(Wire::write_to(&self.0, out)),
        read: quote!(Wire::read_from(input).map(Self)),
    }
}

fn record(name: &str, fields: &Fields) -> Result<Code> {
    let (pattern, Code { shape, write, read }) = each_field(name, &quote!(Self), fields)?;
    let count = fields.len();
    Ok(Code {
        shape: quote!(Shape::Record(concat!(env!("CARGO_CRATE_NAME"), "::", #name), #shape)),
        write: quote!(let #pattern = self; out.array(#count); #write),
        read: quote!(let count = input.array()?; #read),
    })
}

fn choice(name: &str, data: &DataEnum, style: Option<&str>) -> Result<Code> {
    let (is_named, may_ignore) = (style == Some("named"), style == Some("ignore_unknown"));
    let (mut shapes, mut writes, mut reads, mut fallback) = (Vec::new(), Vec::new(), Vec::new(), None);
    for (number, variant) in (0u64..).zip(&data.variants) {
        let (ident, kind, count) = (&variant.ident, variant.ident.to_string(), variant.fields.len());
        let (pattern, Code { shape, write, read }) =
            each_field(&format!("{name}::{kind}"), &quote!(Self::#ident), &variant.fields)?;
        let bytes = proc_macro2::Literal::byte_string(kind.as_bytes());
        let (tag, write_tag, number) = match is_named {
            true => (quote!(#bytes), quote!(out.text(#kind)), quote!(None)),
            false => (quote!(#number), quote!(out.unsigned(#number)), quote!(Some(#number))),
        };
        shapes.push(quote!(wire::Kind { name: #kind, number: #number, fields: #shape }));
        writes.push(quote!(#pattern => { out.kind(#count); #write_tag; #write }));
        reads.push(quote!(#tag => { #read }));
        if mark(&variant.attrs, &["unknown"])?.is_some() {
            let make = if count == 0 { quote!(|_| Self::#ident) } else { quote!(Self::#ident) };
            if fallback.replace(make).is_some() {
                return Err(Error::new_spanned(variant, "only one kind can stand for those that are unknown"));
            }
        }
    }
    let (read_tag, unknown) = if is_named {
        (quote!(name), quote!(wire::Error::unknown_name(#name, other)))
    } else {
        (quote!(integer::<u64>), quote!(input.unknown_kind(#name, other, count, #may_ignore)))
    };
    let mut read = quote! {
        let count = input.kind()?;
        match input.#read_tag()? { #(#reads)* other => Err(#unknown) }
    };
    if let Some(fallback) = fallback {
        read = quote!(input.known_or(|input| { #read }, #fallback));
    }
    Ok(Code {
        shape: quote!(Shape::Choice(concat!(env!("CARGO_CRATE_NAME"), "::", #name), &[#(#shapes),*])),
        write: quote!(match self { #(#writes)* }),
        read,
    })
}

/// Also gives the pattern that binds the fields for `write`. `read` needs the `count` of the fields that were sent.
fn each_field(owner: &str, path: &TokenStream, fields: &Fields) -> Result<(TokenStream, Code)> {
    let (mut bindings, mut shapes, mut writes, mut reads) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut original = 0;
    for (at, (field, member)) in fields.iter().zip(fields.members()).enumerate() {
        let (value, name, ty) = (format_ident!("field_{at}"), quote!(#member).to_string(), &field.ty);
        let (write, read) = (quote!(Wire::write_to(#value, out)), quote!(Wire::read_from(input)?));
        let if_sent = |read| quote!(if count > #at { #read } else { Default::default() });
        let (rule, write, read) = match mark(&field.attrs, &["added", "required"])? {
            Some("added") => (quote!(Added), write, if_sent(read)),
            Some(_) => (quote!(Required), quote!(out.required(#name, #value)), if_sent(quote!(input.required()?))),
            None if at > original => {
                return Err(Error::new_spanned(field, "it follows an added field, so mark it too"));
            }
            None => {
                original += 1;
                (quote!(Original), write, read)
            }
        };
        bindings.push(quote!(#member: #value));
        shapes.push(quote!(wire::Field { name: #name, rule: wire::Rule::#rule, shape: <#ty as Wire>::SHAPE }));
        writes.push(write);
        reads.push(quote!(#member: #read));
    }
    let known = fields.len();
    let read = quote! {
        if count < #original {
            return Err(wire::Error::malformed(concat!(#owner, " lacks a field")));
        }
        let value = #path { #(#reads),* };
        if count > #known {
            input.skip_fields(#owner, count - #known)?;
        }
        Ok(value)
    };
    Ok((quote!(#path { #(#bindings),* }), Code { shape: quote!(&[#(#shapes),*]), write: quote!(#(#writes;)*), read }))
}
