//! The bytes of attention state in one block of a model.

use std::fs;

use clap::value_parser;
use serde_json::Value;

use crate::positive_size;

/// The values that each token leaves, over all layers: a key and a value for each KV head, or one latent vector.
const MODELS: [(&str, u64); 11] = [
    ("llama-3-8b", 32 * 2 * 8 * 128),
    ("llama-3-70b", 80 * 2 * 8 * 128),
    ("llama-3-405b", 126 * 2 * 8 * 128),
    ("mistral-7b", 32 * 2 * 8 * 128),
    ("mixtral-8x7b", 32 * 2 * 8 * 128),
    ("qwen2.5-7b", 28 * 2 * 4 * 128),
    ("qwen2.5-72b", 80 * 2 * 8 * 128),
    ("qwen3-8b", 36 * 2 * 8 * 128),
    ("qwen3-32b", 64 * 2 * 8 * 128),
    ("qwen3-235b", 94 * 2 * 4 * 128),
    ("deepseek-v3", 61 * (512 + 64)),
];
/// Models whose state has a format of its own, in bytes a token, from their makers' sizes for a block. Checkpoints are extra.
const FIXED_FORMATS: [(&str, u64); 4] = [
    ("deepseek-v4-flash", (440 << 10) / 128),
    ("deepseek-v4-pro", (630 << 10) / 128),
    ("deepseek-v4.1-flash", (112 << 10) / 128),
    ("glm-5.3", 3_100_000 / 64),
];
/// A hundred times any of those. It keeps the arithmetic in range.
const MAX_VALUES: u64 = 1 << 25;
const USUAL_BLOCK_TOKENS: u32 = 512;
/// A configuration with one of these in a field's name or a layer's type has state that its heads don't account for.
const OTHER_STATE: [&str; 7] = ["linear_", "mamba", "hybrid", "conv", "compress_ratio", "index_head", "kv_shared"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum PerToken {
    Values(u64),
    Bytes(u64),
}

#[derive(clap::Args)]
pub struct Blocks {
    /// Answer in bytes for this model: a name such as llama-3-70b, its config.json, or LAYERSxKV_HEADSxHEAD_DIM
    #[arg(long, value_parser = per_token)]
    model: Option<PerToken>,
    /// The tokens in each of the traffic's blocks [default: as the trace shows, or else 512]
    #[arg(long, requires = "model", value_parser = value_parser!(u32).range(1..=1 << 20))]
    block_tokens: Option<u32>,
    /// The type of the model's KV cache, unless the model fixes it
    #[arg(long, requires = "model", value_enum, ignore_case = true, default_value = "bfloat16")]
    kv_dtype: Dtype,
    /// The bytes in a block, over all ranks, in place of --model [default: as the trace says]
    #[arg(long, value_name = "SIZE", conflicts_with = "model", value_parser = positive_size)]
    block_size: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Dtype {
    Fp8,
    #[value(alias = "bf16")]
    Bfloat16,
    #[value(alias = "fp16")]
    Float16,
    #[value(alias = "fp32")]
    Float32,
}

impl Blocks {
    /// Over all ranks, before compression.
    pub fn token_bytes(&self) -> Option<u64> {
        self.model.map(|model| match (model, self.kv_dtype) {
            (PerToken::Bytes(bytes), _) | (PerToken::Values(bytes), Dtype::Fp8) => bytes,
            (PerToken::Values(values), Dtype::Bfloat16 | Dtype::Float16) => 2 * values,
            (PerToken::Values(values), Dtype::Float32) => 4 * values,
        })
    }

    /// The same for a block. `shown_tokens` is what a trace shows of one.
    pub fn bytes(&self, shown_tokens: Option<u32>) -> Option<u64> {
        let tokens = self.block_tokens.or(shown_tokens).unwrap_or(USUAL_BLOCK_TOKENS);
        self.token_bytes().map(|bytes| bytes * u64::from(tokens)).or(self.block_size)
    }

    /// A warning, unless the trace confirms the tokens in a block.
    pub fn doubt(&self, shown_tokens: Option<u32>) -> Option<String> {
        match (self.model?, self.block_tokens, shown_tokens) {
            (_, None, None) => Some(format!(
                "the trace does not show the tokens in a block, so {USUAL_BLOCK_TOKENS} is assumed. Set --block-tokens"
            )),
            (_, Some(given), Some(shown)) if given != shown => {
                Some(format!("--block-tokens is {given}, but the trace's blocks have {shown}"))
            }
            _ => None,
        }
    }
}

fn product(factors: &[u64]) -> Option<u64> {
    factors.iter().try_fold(1u64, |product, &factor| product.checked_mul(factor))
}

fn per_token(model: &str) -> Result<PerToken, String> {
    match FIXED_FORMATS.iter().find(|known| known.0.eq_ignore_ascii_case(model.trim())) {
        Some(&(_, bytes)) => Ok(PerToken::Bytes(bytes)),
        None => values_per_token(model).map(PerToken::Values),
    }
}

fn values_per_token(model: &str) -> Result<u64, String> {
    let name = model.trim().to_lowercase().replace("llama-3.1", "llama-3").replace("llama-3.3", "llama-3");
    let shape: Option<Vec<u64>> = name.split('x').map(|number| number.parse().ok()).collect();
    let values = match (MODELS.iter().find(|known| known.0 == name), shape.as_deref()) {
        (Some(&(_, values)), _) => Some(values),
        (_, Some(&[layers, heads, dimension])) => product(&[layers, 2, heads, dimension]),
        _ if name.ends_with(".json") => {
            let text = fs::read_to_string(model).map_err(|error| format!("cannot read it: {error}"))?;
            let config =
                serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| error.to_string())?;
            if let Some(sign) = other_state(&config) {
                return Err(format!(
                    "{sign:?} shows that this model's state does not follow from its heads. \
                     Give --block-size, or a trace that an engine's adapter recorded"
                ));
            }
            of_config(&config)
        }
        _ => {
            let names = Vec::from_iter(MODELS.iter().chain(&FIXED_FORMATS).map(|known| known.0)).join(", ");
            return Err(format!("expected a config.json, a shape such as 32x8x128, or one of {names}"));
        }
    };
    values.filter(|values| (1..=MAX_VALUES).contains(values)).ok_or_else(|| "that is no model's shape".into())
}

fn other_state(config: &Value) -> Option<&str> {
    let config = config.get("text_config").unwrap_or(config);
    let is_set = |value: &Value| !value.is_null() && *value != 0 && *value != false;
    let fields = config.as_object()?.iter().filter(|(_, value)| is_set(value)).map(|(name, _)| name.as_str());
    let layer_types = config["layer_types"].as_array().into_iter().flatten().filter_map(Value::as_str);
    fields.chain(layer_types).find(|word| OTHER_STATE.iter().any(|sign| word.contains(sign)))
}

/// A Hugging Face configuration. Layers with a sliding window count in full, as their blocks are saved too.
fn of_config(config: &Value) -> Option<u64> {
    let config = config.get("text_config").unwrap_or(config);
    let field = |name: &str| config.get(name)?.as_u64();
    let layers = field("num_hidden_layers").or(field("n_layer"))?;
    let heads = field("num_attention_heads").or(field("n_head"))?;
    if let Some(latent) = field("kv_lora_rank") {
        return product(&[layers, latent.checked_add(field("qk_rope_head_dim")?)?]);
    }
    let dimension = field("head_dim").or_else(|| field("hidden_size").or(field("n_embd"))?.checked_div(heads))?;
    let is_multi_query = config["multi_query"] == true && config["new_decoder_architecture"] != true;
    let kv_heads =
        if is_multi_query { 1 } else { field("num_key_value_heads").or(field("num_kv_heads")).unwrap_or(heads) };
    // Gemma 4 gives some layers other heads, in either of two ways.
    let of_layer = |layer: u16| {
        let mut overrides = config["per_layer_config"].as_object().into_iter().flatten();
        let own = overrides.find(|(number, _)| number.parse() == Ok(layer)).map_or(&Value::Null, |(_, own)| own);
        let global = |name| field(name).filter(|_| config["layer_types"][usize::from(layer)] == "full_attention");
        let global_heads = global("num_global_key_value_heads").filter(|_| config["attention_k_eq_v"] != false);
        let heads = own["num_key_value_heads"].as_u64().or(global_heads).unwrap_or(kv_heads);
        product(&[2, heads, own["head_dim"].as_u64().or(global("global_head_dim")).unwrap_or(dimension)])
    };
    (0..u16::try_from(layers).ok()?).try_fold(0u64, |sum, layer| sum.checked_add(of_layer(layer)?))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_name_a_shape_and_a_configuration_agree() {
        let llama =
            json!({"num_hidden_layers": 32, "num_attention_heads": 32, "num_key_value_heads": 8, "hidden_size": 4096});
        assert_eq!(
            [values_per_token("Llama-3.1-8B").ok(), values_per_token("32x8x128").ok(), of_config(&llama)],
            [Some(65_536); 3]
        );
        let latent =
            json!({"num_hidden_layers": 61, "num_attention_heads": 128, "kv_lora_rank": 512, "qk_rope_head_dim": 64});
        assert_eq!(of_config(&latent), values_per_token("deepseek-v3").ok());
    }

    #[test]
    fn heads_are_read_under_their_other_names_and_layer_by_layer() {
        assert_eq!(of_config(&json!({"n_layer": 12, "n_head": 12, "n_embd": 768})), Some(12 * 2 * 768));
        let with = |mut config: Value| {
            for (name, value) in [("num_hidden_layers", 2), ("num_attention_heads", 8), ("head_dim", 64)] {
                config[name] = value.into();
            }
            of_config(&config).unwrap() / 2
        };
        assert_eq!(with(json!({"multi_query": true, "num_kv_heads": 8})), 2 * 64);
        assert_eq!(with(json!({"multi_query": true, "new_decoder_architecture": true, "num_kv_heads": 4})), 2 * 4 * 64);
        assert_eq!(with(json!({"per_layer_config": {"01": {"head_dim": 512}}})), 8 * 64 + 8 * 512);
        let layer_types = ["sliding_attention", "full_attention"];
        let gemma = json!({"layer_types": layer_types, "global_head_dim": 512, "num_global_key_value_heads": 2});
        assert_eq!(with(gemma), 8 * 64 + 2 * 512);
    }

    #[test]
    fn a_model_with_other_state_is_known_by_name_or_not_at_all() {
        assert_eq!(per_token("DeepSeek-V4-Pro"), Ok(PerToken::Bytes(5040)));
        let hybrid = json!({"text_config": {"layer_types": ["full_attention", "linear_attention"]}});
        assert_eq!(other_state(&hybrid), Some("linear_attention"));
        assert_eq!(other_state(&json!({"compress_ratios": [4, 128]})), Some("compress_ratios"));
        assert_eq!(other_state(&json!({"layer_types": ["sliding_attention"], "num_kv_shared_layers": 0})), None);
    }

    #[test]
    fn an_unknown_model_is_refused_with_the_known_ones() {
        assert!(values_per_token("gpt").unwrap_err().contains("qwen3-32b"));
        assert!(values_per_token("0x8x128").is_err() && values_per_token("9999999999x9999999999x9").is_err());
    }
}
