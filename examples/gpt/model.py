"""A GPT over bytes, with tied embeddings. Nothing here knows about swarmstep."""

from typing import NamedTuple

from torch import Tensor, nn
from torch.nn import functional as F

BYTE_VALUES = 256


class Shape(NamedTuple):
    layers: int
    width: int
    heads: int
    context_bytes: int


PRESETS = {
    "tiny": Shape(layers=1, width=32, heads=2, context_bytes=16),
    "small": Shape(layers=2, width=64, heads=2, context_bytes=32),
    "400M": Shape(layers=32, width=1024, heads=16, context_bytes=256),
}


class Block(nn.Module):
    def __init__(self, shape: Shape) -> None:
        super().__init__()
        width, self.heads = shape.width, shape.heads
        self.attention_norm = nn.LayerNorm(width)
        self.attention_in = nn.Linear(width, 3 * width, bias=False)
        self.attention_out = nn.Linear(width, width, bias=False)
        self.mlp_norm = nn.LayerNorm(width)
        self.mlp_in = nn.Linear(width, 4 * width, bias=False)
        self.mlp_out = nn.Linear(4 * width, width, bias=False)

    def forward(self, x: Tensor) -> Tensor:
        projected = self.attention_in(self.attention_norm(x)).unflatten(-1, (3, self.heads, -1))
        query, key, value = projected.permute(2, 0, 3, 1, 4)
        attended = F.scaled_dot_product_attention(query, key, value, is_causal=True)
        x = x + self.attention_out(attended.transpose(1, 2).flatten(2))
        return x + self.mlp_out(F.gelu(self.mlp_in(self.mlp_norm(x))))


class GPT(nn.Module):
    def __init__(self, shape: Shape) -> None:
        super().__init__()
        self.embedding = nn.Embedding(BYTE_VALUES, shape.width)
        self.positions = nn.Embedding(shape.context_bytes, shape.width)
        self.blocks = nn.Sequential(*(Block(shape) for _ in range(shape.layers)))
        self.norm = nn.LayerNorm(shape.width)
        self.head = nn.Linear(shape.width, BYTE_VALUES, bias=False)
        self.head.weight = self.embedding.weight
        for name, parameter in self.named_parameters():
            if parameter.dim() == 2:
                # Every block adds two terms to one running sum, which should not grow with depth.
                terms = 2 * shape.layers if name.endswith("_out.weight") else 1
                # The customary 0.02 at width 1024. A narrow model that starts so small can stick at byte frequencies.
                nn.init.normal_(parameter, std=(0.4 / shape.width / terms) ** 0.5)

    def forward(self, text: Tensor) -> Tensor:
        """For each byte of each row, the logits of the byte after it."""
        x = self.embedding(text) + self.positions.weight[: text.size(1)]
        return self.head(self.norm(self.blocks(x)))

    def loss(self, rows: Tensor) -> Tensor:
        """The mean cross-entropy, in nats a byte, of every byte but a row's first."""
        return F.cross_entropy(self(rows[:, :-1]).flatten(0, 1), rows[:, 1:].flatten())
