"""SOAP as plainly as it can be written, with the first moment in the weights' own coordinates."""

import torch

import stratum


def _nearer_eigenvectors(covariance: torch.Tensor, basis: torch.Tensor) -> torch.Tensor:
    scaled = covariance / covariance.trace().clamp_min(1e-300)
    return torch.linalg.qr(scaled @ basis + 1e-6 * basis).Q


class Soap(torch.optim.Optimizer):
    def __init__(self, parameters, spec: stratum.SOAP):
        super().__init__(parameters, {"lr": spec.lr})
        self.spec, self.steps = spec, 0

    @torch.no_grad()
    def step(self, closure=None):
        (group,), (beta1, beta2) = self.param_groups, self.spec.betas
        for weight in (it for it in group["params"] if it.grad is not None):
            gradient, state = weight.grad.reshape(-1, weight.shape[-1]), self.state[weight]
            if not state:
                state["mean"], state["square"] = torch.zeros_like(gradient), 0 * gradient
                state["bases"] = [torch.eye(side, dtype=weight.dtype) for side in gradient.shape]
                state["covariances"] = [0 * it for it in state["bases"]]
            for side, length in enumerate(gradient.shape):
                if min(gradient.shape) > 1 and length <= self.spec.max_precond_dim:
                    self._follow(state, side, gradient.T if side else gradient)
            left, right = state["bases"]
            state["mean"].lerp_(gradient, 1 - beta1)
            state["square"].lerp_((left.T @ gradient @ right) ** 2, 1 - beta2)
            mean = left.T @ state["mean"] @ right / (1 - beta1 ** (self.steps + 1))
            deviation = (state["square"] / (1 - beta2 ** (self.steps + 1))).sqrt()
            direction = left @ (mean / (deviation + self.spec.eps)) @ right.T
            weight *= 1 - group["lr"] * (self.spec.weight_decay or 0)
            weight -= group["lr"] * direction.view_as(weight)
        self.steps += 1

    def _follow(self, state, side: int, gradient: torch.Tensor) -> None:
        covariance = state["covariances"][side]
        covariance.lerp_(gradient @ gradient.T, 1 - self.spec.shampoo_beta)
        if self.steps < 10 or self.steps % self.spec.precondition_frequency == 0:
            old = new = state["bases"][side]
            for _ in range(1 if self.steps else 4):
                new = _nearer_eigenvectors(covariance, new)
            shares, state["bases"][side] = (old.T @ new) ** 2, new
            state["square"] = state["square"] @ shares if side else shares.T @ state["square"]
